"""The standard options and operations of mount(8) and umount(8) work as for NFS, or are refused with the cause."""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.packaging import install_helper
from fixture.processes import run_shell

FSTAB_OPTIONS = (
    "defaults,noexec,relatime,nodiratime,lazytime,acl,user_xattr,allow_other,hard,nofail,_netdev,"
    "comment=text,x-systemd.mount-timeout=30,X-mount.mkdir,item_cache_size=64MiB"
)
# Each command with its exit status and a part of its output.
STEPS = [
    ("mount -T fstab -f $PWD/local && findmnt local", 1, ""),
    ("mount -T fstab -a && mount -T fstab -a && findmnt --noheadings local | wc -l", 0, "1"),
    ("mount -T fstab $PWD/local", 32, "already mounted"),
    ("cp /bin/true local && ln -s true local/link && local/true", 126, "Permission denied"),
    ("mount -T fstab -o remount,exec $PWD/local && local/link", 0, ""),
    ("mount -T fstab -o remount,ro $PWD/local && touch local/file", 1, "Read-only"),
    ("findmnt --output VFS-OPTIONS local", 0, "ro,nosuid,nodev,noexec,noatime"),
    ("mount -T fstab -o remount,rw $PWD/local && touch local/file mount-0/file", 0, ""),
    ("mount -T fstab -o remount,item_cache_size=1GiB $PWD/local", 32, "remount cannot change"),
    ("exec 3<local/true; umount local", 32, "busy"),
    ("exec 3<local/true; umount -l local && ! findmnt local && cmp - /bin/true <&3", 0, ""),
    ("mount -T fstab -o remount $PWD/local", 32, "not mounted"),
    ("mount -T fstab -nrs -o unknown,nosymfollow $PWD/local && cat local/link", 1, "symbolic links"),
    ("touch local/file", 1, "Read-only"),
    ("mount -T fstab -o remount,rw $PWD/local", 32, "started read-only"),
    ("umount -f local && findmnt local", 1, ""),
    ("mount -T fstab -o unknown $PWD/local", 32, "unknown mount option"),
    ("mount -T fstab -o sync $PWD/local", 32, "use O_SYNC"),
    ("mount -T fstab -o soft $PWD/local", 32, "always wait"),
    ("mount -T fstab -o noacl $PWD/local", 32, "cannot be turned off"),
    ("mount -T fstab -s -o vers=4 $PWD/local", 32, "vers"),
    ("logmerge snapshot create first", 0, "created"),
    ("mount -T fstab $PWD/snapshots && snapshots/first/true", 126, "Permission denied"),
    ("mount -T fstab -o remount,exec $PWD/snapshots && snapshots/first/true", 0, ""),
    ("findmnt --output FSTYPE,VFS-OPTIONS snapshots", 0, "fuse.logmerge-snapshots ro,nosuid,nodev,noatime"),
    ("mount -T fstab $PWD/snapshots", 32, "already mounted"),
    ("umount snapshots && findmnt snapshots", 1, ""),
]


def run_test(binary: str, directory: Path, _is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory)
    cluster.start_mount(0)
    install_helper(binary, directory)
    (directory / "local").mkdir()
    (directory / "snapshots").mkdir()
    options = f"config={cluster.config_path},log={directory}/helper.log,{FSTAB_OPTIONS}"
    (directory / "fstab").write_text(
        f"logmerge {directory}/local logmerge {options} 0 0\n"
        f"logmerge {directory}/snapshots logmerge {options},snapshots,noauto 0 0\n"
    )
    has_failed = False
    for command, expected_status, expected_text in STEPS:
        script = f"cd {directory}; export LOGMERGE_CONFIG={cluster.config_path}; {command}"
        status, output = run_shell(script, timeout=60)
        if status != expected_status or expected_text not in output:
            print(f"{command}\nexpected: {expected_status} {expected_text!r}\nactual:   {status} {output!r}")
            has_failed = True
    return has_failed


run_scenario(run_test, uses_tmpfs=True)
