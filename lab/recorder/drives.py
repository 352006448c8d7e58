"""File systems on loop devices, which can lose their power, and be cloned block by block."""
import fcntl
import os
import struct
import subprocess

from estate import until

SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)  # ext4's ioctl, and its flag


def run(*words):
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


class Drive:
    def __init__(self, estate, folder, clone_of=None):
        self.folder, self.image = folder, f"{estate.folder}/{os.path.basename(folder)}.image"
        os.makedirs(folder, exist_ok=True)
        if clone_of:
            run("fsfreeze", "--freeze", clone_of.folder)
            run("cp", "--sparse=always", clone_of.image, self.image)
            run("fsfreeze", "--unfreeze", clone_of.folder)
            self.mount()
        else:
            run("mkfs.ext4", "-q", "-m0", "-Jsize=32", "-Elazy_journal_init=1", self.image, "8G")
            self.mount()
            os.rmdir(f"{folder}/lost+found")
            os.chmod(folder, 0o700)
            run("sync", "--file-system", folder)

    def mount(self):
        """The journal would otherwise commit every five seconds, and cover up a missing sync."""
        run("mount", "-o", "loop,discard,commit=600,noinit_itable", self.image, self.folder)

    def lose_power(self):
        """All who used it have ended. Says whether a file that was written just before, and never synced, is gone."""
        with open(witness := f"{self.folder}/unsynced", "w") as file:
            file.write("lost")
            file.flush()
            fcntl.ioctl(file, SHUT_DOWN, WITHOUT_FLUSHING)
        # An etcd may outlive its guard by a moment.
        until(f"{self.folder} is unmounted", lambda: not subprocess.run(["umount", self.folder], capture_output=True).returncode)
        self.mount()
        if not os.path.exists(witness):
            return True
        size = os.path.getsize(witness)
        os.remove(witness)
        return not size
