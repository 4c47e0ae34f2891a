# shellcheck shell=bash
# Formatters and linters. Sourced by ./dev.

# Sets the arrays cpp_files, python_files and shell_files from the named files and directories, or
# from the whole tree.
select_files() {
  local path
  for path in "$@"; do
    [[ -e $path ]] || exit_with_error "no such file: $path"
  done
  cpp_files=() python_files=() shell_files=()
  while IFS= read -r -d '' path; do
    [[ -f $path ]] || continue
    case $path in
      *.c | *.cpp | *.h) cpp_files+=("$path") ;;
      *.py) python_files+=("$path") ;;
      *.sh | dev | .ci/run | packaging/debian/p*) shell_files+=("$path") ;;
    esac
  done < <(git ls-files -z --cached --others --exclude-standard -- "$@")
}

# print_matches PATTERN PATH...
print_matches() {
  printf '%s\n' "${@:2}" | grep -E "$1" || true
}

# run_clang_tidy IS_UNITY_BUILD FILE...: headers are checked as part of the source files that include
# them. With a unity build, FILE... must be the whole tree, whose source files are checked in batches.
run_clang_tidy() {
  local directory=build/lint batches=() batched_files=() # A build may be running in build/.
  rm -rf "$directory"
  configure_build "$directory" -DCMAKE_UNITY_BUILD="$1" -DTFB_UNITY_TESTS="$1" || return
  mapfile -t batches < <(find "$directory" -name 'unity_*.cxx')
  ((${#batches[@]} == 0)) ||
    mapfile -t batched_files < <(sed -n "s|^#include \"$PWD/\(.*\)\"$|\1|p" "${batches[@]}")
  {
    print_matches . "${batches[@]}"
    print_matches '\.cpp$' "${@:2}" | sort | comm -23 - <(printf '%s\n' "${batched_files[@]}" | sort)
  } | xargs -r -d '\n' -n 1 -P "$JOB_COUNT" clang-tidy -p "$directory" --quiet 2>&1 |
    sed '/^[0-9]* warnings\? generated\.$/d'
}

run_ruff() {
  if install_ruff; then
    ruff "$@"
  elif [[ -n ${CI:-} ]]; then
    exit_with_error "CI needs ruff $RUFF_VERSION, or micromamba to install it"
  else
    echo "skipped: ruff $1 (install ruff $RUFF_VERSION or micromamba)"
  fi
}

lint_python() {
  local status=0
  run_ruff format --quiet --diff "$@" || status=1
  run_ruff check --quiet "$@" || status=1
  print_matches '^(python|bench|examples)/' "$@" | xargs -r -d '\n' "$PYTHON" -m mypy || status=1
  return $status
}

# Runs every linter, also after one has failed.
lint_files() {
  local status=0 is_whole_tree=ON
  select_files "$@"
  ((${#shell_files[@]} == 0)) || shellcheck --external-sources "${shell_files[@]}" || status=1
  ((${#python_files[@]} == 0)) || lint_python "${python_files[@]}" || status=1
  ((${#cpp_files[@]} > 0)) || return $status
  clang-format --dry-run --Werror "${cpp_files[@]}" || status=1
  [[ ${*:-.} == . ]] || is_whole_tree=OFF
  run_clang_tidy "$is_whole_tree" "${cpp_files[@]}" || status=1
  return $status
}

format_files() {
  select_files "$@"
  ((${#cpp_files[@]} == 0)) || clang-format -i "${cpp_files[@]}"
  ((${#python_files[@]} > 0)) || return 0
  run_ruff check --quiet --fix-only --select I "${python_files[@]}"
  run_ruff format --quiet "${python_files[@]}"
}
