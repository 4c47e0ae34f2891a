# FetchContent gives an unusable library in a project with hidden visibility

**Closed in 0.4.0:** the public headers set the default visibility with a pragma, which overrides every option.

**Found by.** An independent tester, a model.

**Symptom.** If the parent project sets `CMAKE_CXX_VISIBILITY_PRESET` to `hidden`, linking a client fails
with undefined references.

**Cause.** The targets inherit the preset, and the headers mark no function as exported.
Release 0.2.0 has it too.

**Fix.** The build of the client library sets the preset to `default` in its own directory. It has no cost.

**Test.** `test_fetch_content_links_in_a_project_with_hidden_visibility`.
