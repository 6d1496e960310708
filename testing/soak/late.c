// Makes the threads of `tideline` wake late, as on a crowded machine, by up to LATE_MS. Each thread draws its own rate.
// It is for Linux on x86-64.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long most_us;
static __thread unsigned seed, rate;

__attribute__((constructor)) static void begin(void) {
    const char *name = program_invocation_short_name, *ms = getenv("LATE_MS");
    if (!strcmp(name, "tideline")) most_us = 1000 * atol(ms ? ms : "40");
}

static void dawdle(unsigned rarity) {
    if (!most_us) return;
    int error = errno;
    if (!seed) {
        seed = __builtin_ia32_rdtsc() | 1;
        rate = (unsigned[]){4, 20, 100, 100}[rand_r(&seed) % 4];
    }
    if (rand_r(&seed) % (rate * rarity) == 0) usleep(rand_r(&seed) % most_us);
    errno = error;
}

long syscall_late(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long syscall_late(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long result = real(number, a, b, c, d, e, f);
    if (number == SYS_futex) dawdle(1);
    return result;
}

int epoll_wait(int set, struct epoll_event *events, int most, int timeout) {
    int count = epoll_pwait(set, events, most, timeout, NULL);
    if (timeout) dawdle(3);
    return count;
}

int fsync(int file) { dawdle(1), dawdle(1); return syscall(SYS_fsync, file); }
int fdatasync(int file) { dawdle(1), dawdle(1); return syscall(SYS_fdatasync, file); }
