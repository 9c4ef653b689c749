#!/usr/bin/env python3
"""The erasure recipe must not discard a timer that an open obligation's outcome sets after the recipe's check.

Steps, on one node with the platform example:
1. A project opens a sandbox with a lifetime of 15 s. The provider is still creating it, so the stream has no timer.
2. The text of the erasure recipe runs. The provider answers when the recipe starts `surety streams erase`.
   That command starts 3 s later, so that the result does not depend on a JVM's start-up time.

Expected: the sandbox is deleted, because the recipe refuses or waits.
Without the trigger, the provider answers before the recipe starts.
"""
import sys

import user_support
from user_support import require_precondition, support, wait_until

START_DELAY_S = 0 if "--without-delay" in sys.argv else 3
SHELL_FUNCTION = f"""surety() {{
  if [[ "$1 $2" == "streams erase" ]]; then touch may-reply; sleep {START_DELAY_S}; fi
  command surety "$@"
}}
"""


class DelayedHandler(user_support.PlatformHandler):
    def write_document(self, document: user_support.Document) -> None:
        if self.command == "POST":
            wait_until(reply_marker.exists, 60)
        super().write_document(document)


with support.create_deployment() as deployment:
    reply_marker = deployment.directory / "may-reply"
    provider = user_support.start_platform(deployment)
    provider.RequestHandlerClass = DelayedHandler
    user_support.open_sandbox(deployment, "shop", "PT15S")
    require_precondition(wait_until(lambda: provider.running_sandboxes, 30), "the provider gets the creation")
    if not user_support.HAS_TRIGGER:
        reply_marker.touch()
        require_precondition(wait_until(lambda: deployment.read_data("shop", support.SETTLED), 30), "it is fulfilled")
    recipe = user_support.list_recipe_blocks("Erasing a customer", "sh")[0].replace("customer-42", "shop")
    commands = "\n".join(line for line in recipe.splitlines() if "surety append" not in line)
    status = user_support.run_shell(deployment, SHELL_FUNCTION + commands).returncode
    reply_marker.touch()
    is_deleted = wait_until(lambda: not provider.running_sandboxes, 30)

support.blackbox.finish(
    is_deleted,
    f"expected 0 running sandboxes, actual {len(provider.running_sandboxes)}; the recipe's status is {status}",
)
