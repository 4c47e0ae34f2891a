# shellcheck shell=bash
# The stages of `./dev test`. Sourced by ./dev.
#
# Builds, linters and tests in simulated time give the same result under any load, so they run
# concurrently. The tests in real time follow on an idle machine. See journal/test-stages.md.

readonly TEST_STAGES=(lint unit python platform asan tsan full-shape)
readonly PREVIOUS_RELEASE_COMMIT=21440ce4 # 0.4.0.
readonly FULL_SHAPE_CORE_COUNT=24
# Twice what a test cluster needs, so that the fault tests keep their timing. 0 workers is serial.
readonly CORES_PER_PYTHON_WORKER=4
readonly LOG_DIRECTORY=build/test-logs
readonly FAILURE_SUMMARY_LINE_COUNT=90
readonly CLOCKLESS_CTEST_PATTERN='^(simulat|model|forced_recovery|(scheduler|receiver)(_shard|$))'
readonly CLOCKLESS_PYTHON_DIRECTORIES=(tests/simulation tests/structure)
# Only the release build compiles each source file alone.
readonly UNITY_BUILD=-DCMAKE_UNITY_BUILD=ON
readonly SLOW_CTEST_PATTERN='^(simulat|model|forced_recovery|fuzz)'
readonly QUICK_PYTHON_TESTS=(
  tests/structure
  tests/checker
  tests/cluster/copies/test_saved_frame_recovery.py
  tests/cluster/harness/test_up_command.py
  tests/cluster/recovery/test_late_copies.py
  tests/cluster/runs/test_changing_senders.py
)

is_stage_selected() {
  [[ " ${selected_stages[*]} " == *" $1 "* ]]
}

# run_step NAME COMMAND...: logs the output, and prints it only after a failure.
run_step() {
  local log_file=$LOG_DIRECTORY/$1.log start_s=$SECONDS status
  # `if` or `||` would disable `set -e` inside COMMAND.
  set +e
  (
    set -e
    "${@:2}"
  ) >"$log_file" 2>&1
  status=$?
  set -e
  if ((status == 0)); then
    grep -E '^(skipped:|[0-9]+% tests passed|=+ .*passed.* =+$)' "$log_file" || true
    echo "== $1: passed in $((SECONDS - start_s)) s"
    return
  fi
  echo "$1" >>"$LOG_DIRECTORY/failures"
  tail -n 2000 "$log_file"
  echo "== $1: FAILED in $((SECONDS - start_s)) s"
  return 1
}

# Repeats the causes, which concurrent steps and the logs of nodes have pushed out of view.
print_failure_summary() {
  local name names pattern
  pattern='^E  |^_+ .* _+$|^(FAILED|ERROR)|error:|: Failure$|^\[  FAILED|\*\*\*|^SUMMARY|^seed'
  mapfile -t names <"$LOG_DIRECTORY/failures"
  local line_count=$((FAILURE_SUMMARY_LINE_COUNT / ${#names[@]} / 3))
  for name in "${names[@]}"; do
    echo "== $name has failed; its output is in $LOG_DIRECTORY/$name.log"
    {
      sed -En "/: Failure$/,+4{p;d}; /$pattern/p" "$LOG_DIRECTORY/$name.log" |
        sed -n "1,$((2 * line_count))p"
      tail -n "$line_count" "$LOG_DIRECTORY/$name.log"
    } | cut -c 1-300
  done
}

# run_ctest DIRECTORY [CTEST_ARGUMENT...]
run_ctest() {
  ctest --test-dir "$1" --parallel "$JOB_COUNT" --output-on-failure --no-tests=error "${@:2}"
}

run_pytest() {
  "$PYTHON" -m pytest -rfE --durations 10 "$@"
}

# run_scenario DIRECTORY SCENARIO
run_scenario() {
  "$1/bin/tfb-cluster" run "$2" --output-directory "$(make_output_directory)"
}

# build_with_toolchain GCC_VERSION [PACKAGE...]
build_with_toolchain() {
  local prefix=$PWD/build/gcc-$1 linker_flags
  install_toolchain "$@"
  # conda-forge's libstdc++.a was built for an earlier glibc, so its pthread references are weak.
  printf -v linker_flags -- '-u %s ' __pthread_key_create pthread_{create,detach,join,once} \
    pthread_cond_{broadcast,destroy,signal,wait} pthread_{get,set}specific pthread_key_delete
  build_target "$prefix/build" programs -DTFB_BUILD_TESTS=OFF "$UNITY_BUILD" \
    -DCMAKE_PREFIX_PATH="$prefix/debian" \
    -DCMAKE_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu -DCMAKE_EXE_LINKER_FLAGS="$linker_flags" \
    -DCMAKE_C_COMPILER="$prefix/bin/x86_64-conda-linux-gnu-gcc" \
    -DCMAKE_CXX_COMPILER="$prefix/bin/x86_64-conda-linux-gnu-g++"
}

# The upgrade test runs the previous release. A source archive has no history to build it from.
needs_previous_release() {
  is_stage_selected python && [[ -z ${TFB_PREVIOUS_CHECKOUT:-} && -e .git ]] &&
    git cat-file -e "$PREVIOUS_RELEASE_COMMIT" 2>/dev/null
}

build_previous_release() {
  mkdir -p "build/release-$PREVIOUS_RELEASE_COMMIT"
  git archive "$PREVIOUS_RELEASE_COMMIT" |
    tar --extract --directory "build/release-$PREVIOUS_RELEASE_COMMIT"
  (cd "build/release-$PREVIOUS_RELEASE_COMMIT" && build_target build programs)
}

run_asan_sequence() {
  is_stage_selected asan || return 0
  run_step asan-build build_target build-asan all -DTFB_SANITIZERS=address,undefined "$UNITY_BUILD"
  run_step asan-clockless run_ctest build-asan --tests-regex "$CLOCKLESS_CTEST_PATTERN" \
    --exclude-regex '^model'
}

run_release_sequence() {
  if is_stage_selected unit || is_stage_selected python || is_stage_selected platform; then
    run_step build build_target build all
  elif is_stage_selected full-shape; then
    run_step build build_target build programs
  fi
  if is_stage_selected unit; then
    run_step unit-clockless run_ctest build --tests-regex "$CLOCKLESS_CTEST_PATTERN"
  fi
  if is_stage_selected python; then
    run_step python-clockless run_pytest "${CLOCKLESS_PYTHON_DIRECTORIES[@]}" \
      --numprocesses $((JOB_COUNT / CORES_PER_PYTHON_WORKER))
  fi
}

run_remaining_sequence() {
  if is_stage_selected lint; then run_step lint lint_files .; fi
  # GCC 11, glibc 2.34, Python 3.9 and NumPy 1.20 are those of AlmaLinux 9.
  if is_stage_selected platform; then
    run_step gcc-11-build build_with_toolchain 11 python=3.9 numpy=1.20 pytest
    run_step gcc-14-build build_with_toolchain 14
  fi
}

run_other_builds() {
  if is_stage_selected tsan; then
    run_step tsan-build build_target build-tsan threaded_tests -DTFB_SANITIZERS=thread \
      "$UNITY_BUILD"
  fi
  if needs_previous_release; then run_step previous-release-build build_previous_release; fi
}

# start_sequence NICENESS FUNCTION: the function ends at its first failing step.
start_sequence() {
  (
    trap - INT QUIT # A background job would ignore them.
    renice --priority "$1" --pid "$BASHPID" >/dev/null || true
    "$2"
  ) &
  sequence_process_ids+=($!)
}

# A sequence that ends with a long single-threaded test has priority. The others fill idle cores.
run_clockless_steps() {
  local process_id status=0 sequence_process_ids=()
  start_sequence 0 run_asan_sequence
  start_sequence 5 run_release_sequence
  start_sequence 15 run_remaining_sequence
  start_sequence 19 run_other_builds
  for process_id in "${sequence_process_ids[@]}"; do wait "$process_id" || status=1; done
  return $status
}

run_python_tests() {
  if needs_previous_release; then
    export TFB_PREVIOUS_CHECKOUT=$PWD/build/release-$PREVIOUS_RELEASE_COMMIT
  fi
  install_prometheus
  run_pytest --ignore tests/platform "${CLOCKLESS_PYTHON_DIRECTORIES[@]/#/--ignore=}" \
    --dist loadfile --numprocesses $((JOB_COUNT / CORES_PER_PYTHON_WORKER))
}

run_platform_tests() {
  run_pytest tests/platform
  build/gcc-11/bin/python -m pytest tests/clients -k 'not benchmark'
}

run_asan_tests() {
  run_ctest build-asan --exclude-regex "$CLOCKLESS_CTEST_PATTERN"
  run_scenario build-asan scenarios/small.toml
}

run_real_time_steps() {
  case $1 in
    unit) run_step unit run_ctest build --exclude-regex "$CLOCKLESS_CTEST_PATTERN" ;;
    python) run_step python run_python_tests ;;
    platform) run_step platform run_platform_tests ;;
    asan) run_step asan run_asan_tests ;;
    tsan) run_step tsan run_ctest build-tsan --label-regex threaded ;;
    full-shape) run_step full-shape run_scenario build scenarios/crashes.toml ;;
  esac
}

# Sets the array selected_stages.
select_stages() {
  local stage
  (($# > 0)) || set -- "${TEST_STAGES[@]}"
  for stage in "$@" ${TFB_SKIP_STAGES:-}; do
    [[ " ${TEST_STAGES[*]} " == *" $stage "* ]] ||
      exit_with_error "unknown test stage '$stage'; expected one of: ${TEST_STAGES[*]}"
  done
  selected_stages=()
  for stage in "$@"; do
    if [[ " ${TFB_SKIP_STAGES:-} " == *" $stage "* ]]; then
      echo "== $stage: skipped by TFB_SKIP_STAGES"
    elif [[ $stage == full-shape ]] && (($(nproc) < FULL_SHAPE_CORE_COUNT)); then
      echo "== $stage: skipped: it needs $FULL_SHAPE_CORE_COUNT cores; this machine has $(nproc)"
    elif [[ $stage == platform && -z ${CI:-} ]] && ! command -v micromamba >/dev/null; then
      echo "== $stage: skipped: the other toolchains need micromamba"
    else
      selected_stages+=("$stage")
    fi
  done
}

start_logging() {
  rm -rf "$LOG_DIRECTORY"
  mkdir -p "$LOG_DIRECTORY"
  trap '[[ ! -e $LOG_DIRECTORY/failures ]] || print_failure_summary' EXIT
}

run_quick_tests() {
  (($# == 0)) || exit_with_error "'test quick' takes no stage; got '$*'"
  install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
  start_logging
  run_step build build_target build all
  run_step unit run_ctest build --exclude-regex "$SLOW_CTEST_PATTERN"
  run_step python run_pytest "${QUICK_PYTHON_TESTS[@]}" \
    --numprocesses $((JOB_COUNT / CORES_PER_PYTHON_WORKER))
  echo "== the quick tests passed in $SECONDS s"
}

run_tests() {
  local stage
  select_stages "$@"
  install_packages "${BUILD_PACKAGES[@]}" "${LINT_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
  start_logging
  echo "Running ${selected_stages[*]}; each step's output is in $LOG_DIRECTORY/"
  run_clockless_steps
  sync --file-system build # Its writeback would delay the fsync calls of the schedulers.
  for stage in "${selected_stages[@]}"; do run_real_time_steps "$stage"; done
  echo "== all stages passed in $SECONDS s"
}
