"""The exception of the expected failures that the README lists."""


class KnownIssueError(Exception):
    """Raised only for the known defect, so that any other error fails the test."""
