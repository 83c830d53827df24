"""Reads the claims of a token, without verifying its signature."""

import base64
import json
import time


def is_token_current(token: bytes) -> bool:
    """Returns whether this machine's time is within the token's nbf and exp."""
    try:
        claims = json.loads(base64.urlsafe_b64decode(token.split(b".")[1] + b"=="))
        return bool(claims.get("nbf", 0) <= time.time() < int(claims["exp"]))
    except (AttributeError, LookupError, OverflowError, TypeError, ValueError):
        return False
