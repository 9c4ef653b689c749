"""An async client that appends and reads events."""

from surety.client._client import Page, SuretyClient, WaitResult
from surety.client._errors import SuretyError
from surety.client._records import NewEvent

__all__ = ["NewEvent", "Page", "SuretyClient", "SuretyError", "WaitResult"]
