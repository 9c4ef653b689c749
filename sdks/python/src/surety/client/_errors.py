import random
import time

_FIRST_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 1.0


class SuretyError(Exception):
    """A request that a node has refused, or that has failed until the retry timeout.

    Attributes:
        status: The HTTP status, or 0 without a response.
        may_have_taken_effect: If true, append the same event again before later ones.
    """

    def __init__(
        self,
        message: str,
        status: int = 0,
        *,
        may_have_taken_effect: bool = False,
        is_retryable: bool = False,
        retry_after_seconds: float = 0,
    ) -> None:
        super().__init__(message)
        self.status = status
        self.may_have_taken_effect = may_have_taken_effect
        self.is_retryable = is_retryable
        self.retry_after_seconds = retry_after_seconds


def create_status_error(status: int, detail: str, retry_after_seconds: float, is_from_node: bool) -> SuretyError:
    """Another server's answer, such as a proxy's 404, proves nothing."""
    is_unproven = not is_from_node and status != 413
    return SuretyError(
        detail,
        status,
        may_have_taken_effect=status >= 500 or is_unproven,
        is_retryable=status >= 500 or status in (408, 429) or is_unproven,
        # After a 503 another node may serve the request at once.
        retry_after_seconds=retry_after_seconds if status == 429 else 0,
    )


class RetryState:
    """The failed attempts of one request."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._deadline: float | None = None
        self._backoff_seconds = _FIRST_BACKOFF_SECONDS
        self._may_have_taken_effect = False

    def record_failure(self, error: SuretyError) -> float | None:
        """Returns the seconds before the next attempt, or None if there is none."""
        self._may_have_taken_effect |= error.may_have_taken_effect
        if not error.is_retryable:
            return None
        self._deadline = self._deadline or time.monotonic() + self._timeout_seconds
        delay_seconds = error.retry_after_seconds + self._backoff_seconds * random.uniform(0.5, 1)
        self._backoff_seconds = min(_MAX_BACKOFF_SECONDS, 2 * self._backoff_seconds)
        return delay_seconds if time.monotonic() + delay_seconds < self._deadline else None

    @property
    def may_have_taken_effect(self) -> bool:
        return self._may_have_taken_effect

    def create_final_error(self, error: SuretyError) -> SuretyError:
        """Returns `error` with what is known from the earlier attempts."""
        return SuretyError(
            str(error),
            error.status,
            may_have_taken_effect=self._may_have_taken_effect,
            is_retryable=error.is_retryable,
            retry_after_seconds=error.retry_after_seconds,
        )
