# Design review

One review, by a model, at 4b8ed45: about 64,000 lines of Rust in 19 crates, written in parallel. It looked for repeated logic, files
with several jobs, dead code, vague names and untrue docs. Most of it was search, not reading: repeated runs of lines, functions and
constants of one name in several files, public items and dependencies that nothing names, and docs' links, options and identifiers
against the source. It read the test fixtures, the workload backends, the library's public types and every page of docs/.
It did not check the protocols' correctness.

## Changed

| Finding | Change |
|---|---|
| Tests read a counter by registering it, so a misspelled or renamed one read 0 and "at most" assertions passed | `Metrics::read_counter` returns `None` for it, and the test fails |
| Five parsers of test seeds, with three variables | `list_test_seeds` and `LOGMERGE_SEEDS` |
| `REPLICA_COUNT` and the conversion of a key range were each defined three times, and a key's group length twice | One definition each |
| `DEFAULT_REPLICA_COUNT` was the default number of servers and of stores | Two constants |
| The simulation's fault file (520 lines) both scheduled and performed faults | `faults/{mod,network,process}.rs` |
| About 60 public items of `logmerge-fs` had no rustdoc | Written; `missing_docs` now fails CI |
| Two unused dependencies | Removed |
| Test comments cited hazard numbers that the repository does not define | Moved to hazards.md |
| An in-process test that hung would have hung CI | `scripts/test` gives each test binary a timeout |
| The README omitted five pages and the crate table one crate; the events were listed twice; two pages gave different minimum store capacities | Corrected |
| The replicated state changed after 0.1.0 under the same format version, so a server refuses a 0.1.0 snapshot | Stated in CHANGELOG.md |

The search found no unused public item, and no dependency against the order of the crate table.

## Left as it is

- **Three pairs of library and POSIX backends**, in bench, check and model. They share names but not contracts. The benchmark times
  each system call, through static dispatch. The history workload needs one FUSE request per read, and raw errnos. The model keeps
  open handles across clients. One trait would be the union of the three, and most bodies are one call.
- **Per-crate test fixtures.** Those above the server wrap `TestCluster`. Raft, rpc and store test one layer against stubs.
  `generate_contents` (three lines) and `connect_client` (one) remain in several of them.
- **Two files over 500 lines.** `logmerge-fuse/src/requests.rs` is one trait implementation, which Rust cannot split, and
  `logmerge-raft/tests/restart_model.rs` is one model.
- **46 pairs of repeated runs of six or more lines.** 30 match only in shape, and the other 16 are mostly clap attributes and trait
  signatures. One is a list of file names in both a benchmark and an example that cannot depend on it.
- **`bench backlog` and `store_benchmark`** still register the counters that they read, since they keep the handles.
- **The layout differs from the design's 12 crates.** Runtime, Raft, admin, testkit, model, fuzz and simulation became crates, and the
  fault harness is in the binary, because it starts that binary's processes.
