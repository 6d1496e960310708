/* Preloaded into a process, this makes each sync last at least TIDELINE_SYNC_US microseconds.
 * If TIDELINE_SYNC_TALLY names a file, it counts there the syncs that have begun, and ended.
 * It is apart from shim.c, whose notes on every write would be timed too. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static uint64_t uncounted[2], *tally = uncounted;

__attribute__((constructor)) static void open_tally(void) {
    const char *path = getenv("TIDELINE_SYNC_TALLY");
    int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    if (fd < 0) return;
    void *shared = mmap(NULL, sizeof uncounted, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared != MAP_FAILED) tally = shared;
    close(fd);
}

static int sync_slowly(long call, int fd) {
    __atomic_fetch_add(&tally[0], 1, __ATOMIC_RELAXED);
    struct timespec until;
    clock_gettime(CLOCK_MONOTONIC, &until);
    long long nanoseconds = until.tv_nsec + 1000 * atoll(getenv("TIDELINE_SYNC_US"));
    until.tv_sec += nanoseconds / 1000000000;
    until.tv_nsec = nanoseconds % 1000000000;
    int result = syscall(call, fd);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == EINTR) {}
    __atomic_fetch_add(&tally[1], 1, __ATOMIC_RELAXED);
    return result;
}

int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }
