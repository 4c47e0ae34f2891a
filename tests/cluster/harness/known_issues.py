"""The exception of the expected failures in docs/known-issues.md."""


class KnownIssueError(Exception):
    """Raised only for the known defect, so that any other error fails the test."""
