# shellcheck shell=bash
# Runs the fuzz targets with clang, libFuzzer and sanitizers. Sourced by ./dev.

# run_fuzz_target DURATION_S TARGET: the corpus, the log and any failing input stay in the target's
# directory.
run_fuzz_target() {
  local directory=build-fuzz/targets/$2
  mkdir -p "$directory/corpus"
  if TFB_FUZZ_TARGET=$2 build-fuzz/bin/tfb-fuzz -max_total_time="$1" -max_len=2048 -len_control=0 \
    -timeout=10 -artifact_prefix="$directory/" "$directory/corpus" >"$directory/log" 2>&1; then
    echo "$2: $(tail -n 1 "$directory/log")"
  else
    echo "$2: FAILED, see $directory/log"
    return 1
  fi
}

# run_fuzzers [DURATION_S [TARGET...]]
run_fuzzers() {
  local duration_s=${1:-60} targets=("${@:2}")
  [[ $duration_s =~ ^[1-9][0-9]*$ ]] ||
    exit_with_error "SECONDS is '$duration_s'; expected a positive integer"
  install_packages "${BUILD_PACKAGES[@]}" "${FUZZ_PACKAGES[@]}"
  build_target build-fuzz tfb-fuzz -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
    -DTFB_SANITIZERS=fuzzer-no-link,address,undefined
  ((${#targets[@]} > 0)) || mapfile -t targets < <(build-fuzz/bin/tfb-fuzz 2>/dev/null)
  export -f run_fuzz_target
  printf '%s\n' "${targets[@]}" |
    xargs -P "$JOB_COUNT" -n 1 bash -c 'run_fuzz_target "$@"' bash "$duration_s"
}
