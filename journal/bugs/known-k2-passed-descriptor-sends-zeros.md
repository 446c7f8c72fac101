# `sendfile` through a passed descriptor can return zeros past the old end

Script: `known/k2-passed-descriptor-sends-zeros`. It is the open half of [K2](known-k2-passed-descriptor-reads-zeros.md), and is known only from the kernel's source: the script has not failed on Linux 7.3.
