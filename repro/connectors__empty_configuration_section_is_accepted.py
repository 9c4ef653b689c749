#!/usr/bin/env python3
"""`surety providers apply` gets files in which one key that takes a mapping has no value.

Expected: each is refused. docs/reference/configuration.md: "An unknown, repeated or empty key is an error that names its line and
path". Without the trigger, the empty key is one that takes a scalar.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

PROVIDER = f"""providers:
  chat:
    connector: http
    url: http://127.0.0.1:{support.PROVIDER_PORT}/effects
    contract: {{key_retention: 24h}}
"""
FILES = (
    {
        "per_target": PROVIDER
        + "    per_target:\n    rate_limit: 1/s\n",  # The limit now applies to the whole provider.
        "staleness": PROVIDER + "    staleness:\n",
        "accounts": PROVIDER + "    accounts:\n",
        "providers": "providers:\n",
    }
    if mocks.HAS_TRIGGER
    else {"rate_limit": PROVIDER + "    rate_limit:\n"}
)

with support.create_deployment() as deployment:
    deployment.start_nodes(
        {
            "chat": {
                "connector": "http",
                "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects",
                "contract": {"key_retention": "24h"},
            }
        }
    )
    accepted_keys = []
    for key, text in FILES.items():
        path = deployment.directory / f"{key}.yaml"
        path.write_text(text)
        if deployment.run_command("providers", "apply", str(path)).returncode == 0:
            accepted_keys.append(key)
mocks.finish_check({"accepted": []}, {"accepted": accepted_keys})
