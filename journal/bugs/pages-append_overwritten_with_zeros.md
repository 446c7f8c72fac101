# A writeback replaced durable appends with zeros

Script: `pages/append_overwritten_with_zeros`, by a tester (a model), probably on Linux 6.18. It does not fail on 7.3, so the fix follows the inferred cause.

**Cause.** A write stopped holding back fills once the library had applied it, but the kernel raised `i_size` only after the reply, which `O_DSYNC` delays by a commit. A fill in between
put the new record past `i_size`. A writeback through iomap zeros that part of the page, and the next writeback stored the zeros.

**Fix.** The write [raises the kernel's size](pages-write_reads_as_zeros_after_truncation.md) before it lets any of its pages be filled. The cost is given there.

**Test.** `posix::padding::page_has_no_appended_data_past_the_size_that_the_kernel_has` checks that condition on any kernel, while stopped servers delay the commit.
