import time


class LoopContention:
    """Measures how long a handler waits for the event loop while others compute, which its timeout leaves out."""

    def __init__(self) -> None:
        self._wait_seconds = 0.0
        self._due_time = float("inf")
        # Since the last tick.
        self._max_handler_count = 0

    def record_tick(self, interval_seconds: float, handler_count: int) -> None:
        """The next tick is due after `interval_seconds`."""
        self._wait_seconds = self.get_wait_seconds(handler_count)
        self._due_time = time.monotonic() + interval_seconds
        self._max_handler_count = handler_count

    def get_wait_seconds(self, handler_count: int) -> float:
        """Returns the total so far. Each handler's own share of a tick's delay still counts against it."""
        self._max_handler_count = max(1, self._max_handler_count, handler_count)
        delay_seconds = max(0, time.monotonic() - self._due_time)
        return self._wait_seconds + delay_seconds * (1 - 1 / self._max_handler_count)
