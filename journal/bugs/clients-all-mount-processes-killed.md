# Calls can hang after all processes of a mount were killed

Script: `clients/all-mount-processes-killed`. It is the open remainder of [K24](clients-killed-mount-and-watchdog-hang.md): no process is left to abort the connection.
The script passes on Linux 7.3, which does not have the hang, and has not been run on an older kernel.
