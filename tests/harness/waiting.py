import inspect
import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def wait_until(
    condition: Callable[[], Result],
    timeout: float = 60,
    ignored_errors: tuple[type[Exception], ...] = (),
) -> Result:
    """Polls `condition` until it returns a true value, and returns that value.

    An exception in `ignored_errors` counts as a false value. `timeout` is in seconds.
    """
    deadline = time.monotonic() + timeout
    interval = 0.005
    while True:
        last_error = None
        try:
            if result := condition():
                return result
        except ignored_errors as error:
            last_error = error
        if time.monotonic() > deadline:
            caller = inspect.stack()[1]
            raise TimeoutError(
                f"the condition at {caller.filename}:{caller.lineno} is false after {timeout} s"
            ) from last_error
        time.sleep(interval)
        interval = min(interval * 1.5, 0.2)
