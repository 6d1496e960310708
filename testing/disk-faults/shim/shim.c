/* Preloaded into a process, this notes how to undo each change under its home until that change is
 * synced, refuses to let files grow while the disk is "full", and fails the calls that it is told
 * to. src/journal.rs gives the layout of the notes and plays them back.
 *
 * A note is always written before its change, so the process may be killed at any instant.
 * It is C because `open` is variadic, which stable Rust cannot define. */

#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

_Static_assert(sizeof(off_t) == 8, "the calls with and without 64 in their names must agree");

enum { BLOCK_BYTES = 4096, LOCK_COUNT = 64, AT_CURSOR = -1 };

static const char *home;
static int control = -1;
static bool ignores_syncs;
/* Held from a note to its change, and across a sync, so that no sync discards a later note. */
static pthread_mutex_t locks[LOCK_COUNT] = {[0 ... LOCK_COUNT - 1] = PTHREAD_MUTEX_INITIALIZER};

/* A lost note would make a power cut look kinder than it is, so it ends the process. */
static void require(bool condition, const char *action) {
    if (condition) return;
    fprintf(stderr, "disk fault shim: cannot %s: %m\n", action);
    abort();
}

static int real_open(int directory, const char *path, int flags, mode_t mode) {
    return syscall(SYS_openat, directory, path, flags, mode);
}

static int real_unlink(int directory, const char *path) {
    return syscall(SYS_unlinkat, directory, path, 0);
}

__attribute__((constructor)) static void start(void) {
    const char *control_path = getenv("TIDELINE_FAULTS_CONTROL");
    if (!control_path) return;
    control = real_open(AT_FDCWD, control_path, O_DIRECTORY | O_CLOEXEC, 0);
    require(control >= 0, "open the control directory");
    close(real_open(control, "attached", O_CREAT | O_WRONLY, 0600));
    ignores_syncs = faccessat(control, "ignore-syncs", F_OK, 0) == 0;
    home = getenv("TIDELINE_FAULTS_HOME");
}

/* ---- What is watched ---- */

typedef struct { char text[NAME_MAX + 64]; } Short;

static Short numbered(const char *prefix, uintmax_t number, const char *name) {
    Short path;
    snprintf(path.text, sizeof path.text, "%s/%ju%s%s", prefix, number, *name ? "/" : "", name);
    return path;
}

/* Whether `fd` is a file or directory in the home. */
static bool is_watched(int fd, struct stat *status) {
    if (!home || fstat(fd, status) != 0) return false;
    if (!S_ISREG(status->st_mode) && !S_ISDIR(status->st_mode)) return false;
    char path[PATH_MAX] = "";
    if (readlink(numbered("/proc/self/fd", fd, "").text, path, sizeof path - 1) < 0) return false;
    size_t length = strlen(home);
    return strncmp(path, home, length) == 0 && (path[length] == '/' || path[length] == '\0');
}

static pthread_mutex_t *lock(ino_t inode) {
    pthread_mutex_t *mutex = &locks[inode % LOCK_COUNT];
    pthread_mutex_lock(mutex);
    return mutex;
}

/* Ends a call that may have taken `mutex`. */
static long finish(pthread_mutex_t *mutex, long result) {
    if (mutex) pthread_mutex_unlock(mutex);
    return result;
}

static bool refuses_space(void) {
    if (faccessat(control, "full", F_OK, 0) != 0) return false;
    errno = ENOSPC;
    return true;
}

/* ---- Failures ---- */

/* The text of a switch that is on. Each is a symbolic link, so that one call reads it. */
static bool read_switch(const char *name, char text[PATH_MAX]) {
    int saved = errno;
    ssize_t length = control < 0 ? -1 : readlinkat(control, name, text, PATH_MAX - 1);
    text[length < 0 ? 0 : length] = '\0';
    errno = saved;
    return length > 0;
}

/* Whether the switch `name` holds the start of the path of `fd`. */
static bool fails(const char *name, int fd) {
    char prefix[PATH_MAX], path[PATH_MAX] = "";
    if (!read_switch(name, prefix)) return false;
    if (readlink(numbered("/proc/self/fd", fd, "").text, path, sizeof path - 1) < 0) return false;
    if (strncmp(path, prefix, strlen(prefix)) != 0) return false;
    errno = EIO;
    return true;
}

/* As on a real disk, a read stops short of a bad sector, and fails only if it begins there. */
static ssize_t read_with(long call, int fd, void *bytes, size_t count, off_t offset) {
    char text[PATH_MAX];
    uintmax_t inode, start, end;
    struct stat file;
    if (read_switch("bad-sectors", text) && sscanf(text, "%ju %ju %ju", &inode, &start, &end) == 3 &&
        is_watched(fd, &file) && file.st_ino == inode) {
        uintmax_t at = offset == AT_CURSOR ? lseek(fd, 0, SEEK_CUR) : offset;
        if (at >= start && at < end) return errno = EIO, -1;
        if (at < start && at + count > start) count = start - at;
    }
    return syscall(call, fd, bytes, count, offset);
}

ssize_t read(int fd, void *bytes, size_t count) {
    return read_with(SYS_read, fd, bytes, count, AT_CURSOR);
}

ssize_t pread(int fd, void *bytes, size_t count, off_t offset) {
    return read_with(SYS_pread64, fd, bytes, count, offset);
}

/* ---- Notes ---- */

static void read_old_bytes(int fd, void *bytes, size_t count, off_t offset) {
    if (syscall(SYS_pread64, fd, bytes, count, offset) == (ssize_t)count) return;
    /* Only for write-only files: closing a second descriptor would drop SQLite's locks. */
    int readable = real_open(AT_FDCWD, numbered("/proc/self/fd", fd, "").text, O_RDONLY, 0);
    long length = syscall(SYS_pread64, readable, bytes, count, offset);
    require(length == (ssize_t)count, "read the old bytes");
    close(readable);
}

/* Notes a file's size at its last sync, and whatever of those bytes lies in [start, end). */
static void note_contents(int fd, const struct stat *file, off_t start, off_t end) {
    int flags = O_CREAT | O_RDWR | O_APPEND | O_CLOEXEC;
    int notes = real_open(control, numbered("contents", file->st_ino, "").text, flags, 0600);
    off_t synced_size = file->st_size;
    if (pread(notes, &synced_size, 8, 0) != 8)
        require(syscall(SYS_write, notes, &synced_size, 8) == 8, "note a size");
    if (end > synced_size) end = synced_size;
    if (end > file->st_size) end = file->st_size;
    if (start < end) {
        long size = 16 + end - start;
        off_t *note = malloc(size);
        require(note, "allocate a note");
        note[0] = start;
        note[1] = end - start;
        read_old_bytes(fd, &note[2], end - start, start);
        require(syscall(SYS_write, notes, note, size) == size, "note the old bytes");
        free(note);
    }
    close(notes);
}

/* Notes what `path` names, unless that is already noted. Says whether it is in the home. */
static bool note_name(int base, const char *path) {
    if (!home) return false;
    const char *slash = strrchr(path, '/');
    const char *name = slash ? slash + 1 : path;
    char parent_path[PATH_MAX];
    snprintf(parent_path, sizeof parent_path, "%.*s.", (int)(name - path), path);
    int parent = real_open(base, parent_path, O_PATH | O_CLOEXEC, 0);
    struct stat directory;
    bool watched = *name && is_watched(parent, &directory);
    if (watched) {
        syscall(SYS_mkdirat, control, numbered("names", directory.st_ino, "").text, 0700);
        Short note = numbered("names", directory.st_ino, name);
        bool noted = linkat(parent, name, control, note.text, 0) == 0 ||
                     (errno == ENOENT && symlinkat("absent", control, note.text) == 0);
        /* EPERM is for a directory, whose renaming is not undone. */
        require(noted || errno == EEXIST || errno == EPERM, "note a name");
    }
    if (parent >= 0) close(parent);
    return watched;
}

static void discard_notes(const struct stat *status) {
    if (S_ISREG(status->st_mode)) {
        real_unlink(control, numbered("contents", status->st_ino, "").text);
        return;
    }
    int names = real_open(control, numbered("names", status->st_ino, "").text, O_DIRECTORY, 0);
    DIR *listing = names < 0 ? NULL : fdopendir(names);
    if (!listing) return;
    for (struct dirent *entry; (entry = readdir(listing));) real_unlink(names, entry->d_name);
    closedir(listing);
}

/* ---- Calls that change contents ---- */

static off_t whole_blocks(off_t bytes) { return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES; }

/* Says whether a write may go ahead, and may leave `*mutex` held. */
static bool admit_write(int fd, off_t offset, size_t count, pthread_mutex_t **mutex) {
    struct stat file;
    *mutex = NULL;
    if (!is_watched(fd, &file)) return true;
    if (fails("failing-writes", fd)) return false;
    *mutex = lock(file.st_ino);
    fstat(fd, &file);
    if (fcntl(fd, F_GETFL) & O_APPEND) offset = file.st_size;
    if (offset == AT_CURSOR) offset = lseek(fd, 0, SEEK_CUR);
    if (whole_blocks(offset + count) > whole_blocks(file.st_size) && refuses_space()) return false;
    note_contents(fd, &file, offset, offset + count);
    return true;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    pthread_mutex_t *mutex;
    bool admitted = admit_write(fd, AT_CURSOR, count, &mutex);
    return finish(mutex, admitted ? syscall(SYS_write, fd, bytes, count) : -1);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
    pthread_mutex_t *mutex;
    bool admitted = admit_write(fd, offset, count, &mutex);
    return finish(mutex, admitted ? syscall(SYS_pwrite64, fd, bytes, count, offset) : -1);
}

ssize_t writev(int fd, const struct iovec *parts, int part_count) {
    size_t count = 0;
    for (int part = 0; part < part_count; part++) count += parts[part].iov_len;
    pthread_mutex_t *mutex;
    bool admitted = admit_write(fd, AT_CURSOR, count, &mutex);
    return finish(mutex, admitted ? syscall(SYS_writev, fd, parts, part_count) : -1);
}

int ftruncate(int fd, off_t size) {
    struct stat file;
    pthread_mutex_t *mutex = is_watched(fd, &file) ? lock(file.st_ino) : NULL;
    if (mutex && fstat(fd, &file) == 0) note_contents(fd, &file, size, file.st_size);
    return finish(mutex, syscall(SYS_ftruncate, fd, size));
}

/* ---- Calls that change names ---- */

/* Names share one lock, since a rename changes two directories at once. */
static pthread_mutex_t names_lock = PTHREAD_MUTEX_INITIALIZER;

static int open_at(int base, const char *path, int flags, va_list rest) {
    bool has_mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE;
    mode_t mode = has_mode ? va_arg(rest, mode_t) : 0;
    struct stat file;
    if ((flags & O_CREAT) && fstatat(base, path, &file, 0) != 0) {
        pthread_mutex_lock(&names_lock);
        bool watched = note_name(base, path);
        int fd = real_open(base, path, flags, mode);
        /* The inode may have been a deleted file's. */
        if (watched && fd >= 0 && fstat(fd, &file) == 0) discard_notes(&file);
        return finish(&names_lock, fd);
    }
    int fd = real_open(base, path, flags & ~O_TRUNC, mode);
    if (fd >= 0 && (flags & O_TRUNC) && fstat(fd, &file) == 0 && S_ISREG(file.st_mode))
        require(ftruncate(fd, 0) == 0, "truncate a file");
    return fd;
}

int open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int fd = open_at(AT_FDCWD, path, flags, rest);
    va_end(rest);
    return fd;
}

int mkdir(const char *path, mode_t mode) {
    pthread_mutex_lock(&names_lock);
    bool refused = access(path, F_OK) != 0 && note_name(AT_FDCWD, path) && refuses_space();
    return finish(&names_lock, refused ? -1 : syscall(SYS_mkdirat, AT_FDCWD, path, mode));
}

int unlink(const char *path) {
    pthread_mutex_lock(&names_lock);
    if (access(path, F_OK) == 0) note_name(AT_FDCWD, path);
    return finish(&names_lock, real_unlink(AT_FDCWD, path));
}

int rename(const char *from, const char *to) {
    pthread_mutex_lock(&names_lock);
    note_name(AT_FDCWD, from);
    note_name(AT_FDCWD, to);
    return finish(&names_lock, renameat(AT_FDCWD, from, AT_FDCWD, to));
}

/* ---- Syncs ---- */

static int sync_with(long call, int fd) {
    struct stat status;
    if (!is_watched(fd, &status)) return syscall(call, fd);
    if (ignores_syncs) return 0;
    if (fails("failing-syncs", fd)) return -1;
    if (fails("failing-sync", fd) && real_unlink(control, "failing-sync") == 0) return -1;
    pthread_mutex_t *mutex = &names_lock;
    if (S_ISDIR(status.st_mode)) pthread_mutex_lock(mutex);
    else mutex = lock(status.st_ino);
    int result = syscall(call, fd);
    if (result == 0) discard_notes(&status);
    return finish(mutex, result);
}

int fsync(int fd) { return sync_with(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }

// The time of day is false, if asked for. Timers and timeouts run on other clocks, which stay true.
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    const char *skew = clock == CLOCK_REALTIME ? getenv("TIDELINE_FAULTS_SKEW_S") : NULL;
    if (result == 0 && skew) time->tv_sec += atoll(skew);
    return result;
}

__attribute__((alias("open"))) int open64(const char *, int, ...);
__attribute__((alias("pread"))) ssize_t pread64(int, void *, size_t, off64_t);
__attribute__((alias("pwrite"))) ssize_t pwrite64(int, const void *, size_t, off64_t);
__attribute__((alias("ftruncate"))) int ftruncate64(int, off64_t);
