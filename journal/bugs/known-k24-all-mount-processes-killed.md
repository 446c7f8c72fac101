# Calls can hang after all processes of a mount were killed

Script: `known/k24-all-mount-processes-killed`. It is the open remainder of [K24](known-k24-killed-mount-and-watchdog-hang.md): no process is left to abort the connection.
The script passes on Linux 7.3, which does not have the hang, and has not been run on an older kernel.
