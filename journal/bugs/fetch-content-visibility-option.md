# A parent project's `-fvisibility=hidden` option hides the library's functions

**Closed in 0.4.0:** the public headers set the default visibility with a pragma, which overrides every option.

**Found by.** An independent tester, a model.

**Symptom.** If a project calls `add_compile_options(-fvisibility=hidden)` before `FetchContent_MakeAvailable(tfb)`,
its programs fail to link, with undefined references to `tfb_open_consumer` and the other functions. They link with
another option, or with this one in `CMAKE_CXX_FLAGS`.

**Cause.** The headers mark no exports. The [fix for the preset](fetch-content-hidden-visibility.md) sets
`CMAKE_CXX_VISIBILITY_PRESET`, but CMake puts a directory's inherited compile options after the preset's flag.
That fix did not cause it.

**Test.** `test_fetch_content_links_in_a_project_with_a_visibility_option`, an expected failure.
