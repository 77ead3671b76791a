/* An LD_PRELOAD library that selects a file's fault by its mode, and so also affects root.
 *   sticky file: each read fails with EIO          setgid file: each open fails with EACCES
 *   setuid file: each stat fails with EIO          sticky directory: a creation fails with ENOSPC
 * A file that replaces it has no fault, as after the repair of a bad sector. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static mode_t get_mode(int directory, const char *path) {
  struct stat status;
  return syscall(SYS_newfstatat, directory, path, &status, AT_EMPTY_PATH) == 0 ? status.st_mode : 0;
}

static int has_fault(int directory, const char *path, mode_t bit) {
  mode_t mode = get_mode(directory, path);
  return S_ISREG(mode) && (mode & bit);
}

static int fail_with(int error) {
  errno = error;
  return -1;
}

static int has_full_parent(int directory, const char *path) {
  const char *name = strrchr(path, '/');
  char parent[PATH_MAX];
  snprintf(parent, sizeof parent, "%.*s", name ? (int)(name - path) : 0, path);
  mode_t mode = get_mode(directory, parent);
  return S_ISDIR(mode) && (mode & S_ISVTX) && !(mode & S_IWOTH); /* Not /tmp. */
}

static int open_file(int directory, const char *path, int flags, va_list arguments) {
  if (has_fault(directory, path, S_ISGID)) return fail_with(EACCES);
  if ((flags & O_CREAT) && !get_mode(directory, path) && has_full_parent(directory, path)) {
    return fail_with(ENOSPC);
  }
  return syscall(SYS_openat, directory, path, flags, flags & O_CREAT ? va_arg(arguments, int) : 0);
}

static int stat_file(int directory, const char *path, void *status, int flags) {
  if (has_fault(directory, path, S_ISUID)) return fail_with(EIO);
  return syscall(SYS_newfstatat, directory, path, status, flags);
}

#define DEFINE_OPEN(name, directory, ...)                      \
  int name(__VA_ARGS__, int flags, ...) {                      \
    va_list arguments;                                         \
    va_start(arguments, flags);                                \
    int result = open_file(directory, path, flags, arguments); \
    va_end(arguments);                                         \
    return result;                                             \
  }
DEFINE_OPEN(open, AT_FDCWD, const char *path)
DEFINE_OPEN(open64, AT_FDCWD, const char *path)
DEFINE_OPEN(openat64, directory, int directory, const char *path)

int stat64(const char *path, struct stat64 *status) { return stat_file(AT_FDCWD, path, status, 0); }

int __xstat64(int version, const char *path, struct stat64 *status) { return stat64(path, status); }

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
  if (*path && has_fault(directory, path, S_ISUID)) return fail_with(EIO);
  return syscall(SYS_statx, directory, path, flags, mask, status);
}

int access(const char *path, int mode) {
  if (has_fault(AT_FDCWD, path, S_ISUID)) return fail_with(EIO);
  return syscall(SYS_faccessat, AT_FDCWD, path, mode);
}

ssize_t read(int file, void *buffer, size_t size) {
  return has_fault(file, "", S_ISVTX) ? fail_with(EIO) : syscall(SYS_read, file, buffer, size);
}

ssize_t pread64(int file, void *buffer, size_t size, off64_t offset) {
  if (has_fault(file, "", S_ISVTX)) return fail_with(EIO);
  return syscall(SYS_pread64, file, buffer, size, offset);
}

ssize_t pread(int file, void *buffer, size_t size, off_t offset) {
  return pread64(file, buffer, size, offset);
}
