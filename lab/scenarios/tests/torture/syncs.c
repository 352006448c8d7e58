/* Preloaded into a node: appends to $SYNCED the inode of each file or folder that it syncs. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int note(int file, long outcome) {
    struct stat about;
    if (outcome == 0 && fstat(file, &about) == 0) {
        int list = open(getenv("SYNCED"), O_WRONLY | O_APPEND | O_CREAT, 0600);
        dprintf(list, "%lu\n", (unsigned long)about.st_ino);
        close(list);
    }
    return outcome;
}

int fsync(int file) { return note(file, syscall(SYS_fsync, file)); }
int fdatasync(int file) { return note(file, syscall(SYS_fdatasync, file)); }
