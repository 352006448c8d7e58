/* Preloaded into a disk server: its large writes to files take turns, at 2 MB/s. */
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

ssize_t write(int file, const void *bytes, size_t length) {
    struct stat about;
    if (length >= 4096 && fstat(file, &about) == 0 && S_ISREG(about.st_mode)) {
        pthread_mutex_lock(&disk);
        usleep(length / 2);
        pthread_mutex_unlock(&disk);
    }
    return syscall(SYS_write, file, bytes, length);
}
