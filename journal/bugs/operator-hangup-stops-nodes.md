# SIGHUP killed every kind of node

A reviewer (a model) read it in the code. In `operator/hangup-stops-nodes` all ten nodes exited, and a mount lost its uncommitted file. systemd counts that signal as a clean exit, and restarts nothing.

**Cause.** Only SIGTERM and SIGINT had handlers.

**Fix.** Nodes ignore it. Rejected: treating it as SIGTERM, as libfuse does. That keeps the changes, but a log rotation would then unmount a node or stop a server, and `nohup` would need a special case.

**Test.** The scenario. **Cost.** A foreground node outlives its terminal.
