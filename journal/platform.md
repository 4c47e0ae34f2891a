# One build for Debian 12 and AlmaLinux 9

Sites run AlmaLinux 9, with glibc 2.34, GCC 11's runtime, Python 3.9 and NumPy 1.20. The programs are static, so they ran
there. `libtfb.so` and `import tfb` did not.

| Option | Result |
|---|---|
| Build the RPM with a second toolchain | `./dev package` would need conda-forge, which users may lack. Not built. |
| Link libstdc++ into `libtfb.so` | Exceptions and strings cross its interface, so two runtimes would meet. Not built. |
| Avoid the new symbols | `objdump -T` showed exactly one, `condition_variable::wait`, with two callers. Chosen. A test resolves every symbol with the loader of glibc 2.34, so a new one fails CI. |

Both packages thus come from one build. They differ in an install component, for `lib64` and Python's directories.

What went wrong:

- The first replacement was `wait_until(kNever)`. It passed on Debian. A libstdc++ without `pthread_cond_clockwait` converts the
  deadline to the system clock, which overflows: the log thread then spun with its mutex held, and no node started. Only
  running the tutorial with the other toolchains showed it. The wait now repeats a timeout of one hour.
- conda-forge's `libstdc++.a` has weak pthread references, so its static programs could not start a thread. That is a property
  of that toolchain, so `./dev` passes the symbols to the linker, and CMake knows nothing of it.
- Python 3.9 was not the only obstacle: NumPy 1.20 has no `numpy.typing.NDArray`.

The sources still need the headers of Boost 1.81 and fmt 9, which are newer than AlmaLinux's. Replacing fmt's `{:?}` would mean
our own escaping of users' text. CMake names the versions, and a site that uses the RPM or a wheel needs neither.

The Raft adapter depends on private fields, and upstream's later commits keep the version number. CMake therefore compares the
SHA-256 of `raft.h`.
