#!/usr/bin/env python3
"""The outbox recipe's relay appends nothing if its token, with the scopes append and read, has a stream prefix.

Expected: the relay appends the row of acme/project-1, with the token of the example in guides/security.md.
Without the trigger, the token has no prefix.
"""
import user_support
from user_support import require_precondition, run_shell, support

STREAM = "acme/project-1"
PREFIX_OPTION = "--stream-prefix acme/" if user_support.HAS_TRIGGER else ""

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    relay = user_support.create_outbox(deployment, STREAM)
    creation = f"umask 077; surety tokens create billing --scopes append,read {PREFIX_OPTION} > relay-token && sleep 2"
    require_precondition(run_shell(deployment, creation).returncode == 0, "the token is created")
    exit_status = run_shell(deployment, "export SURETY_TOKEN_FILE=relay-token\n" + relay).returncode
    is_stored = "invoice-7" in run_shell(deployment, f"surety read {STREAM} --json --from 0").stdout

support.blackbox.finish(
    is_stored, f"invoice-7 is stored: expected True, actual {is_stored}; the relay's exit status is {exit_status}"
)
