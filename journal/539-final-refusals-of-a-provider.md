# 539. Which refusals end a sign-in

## What holds today

An OAuth error with the status 400, 401 or 403 ends the sign-in, unless it blames the cluster's client or the provider itself. Every other answer is an outage, and is tried again.

## The mistake

Only `invalid_grant` was final, as the standard has it. Dex refuses an expired refresh token with 400 and `invalid_request`. A test with a provider that answers so showed each command asking about 175 times, and exiting 75 for ever.

## The options

| Option | Verdict |
|---|---|
| Add `invalid_request` to the final errors | Dex gives the same name to its own faults, with the status 500. The next provider has another name |
| Every refusal is final | A wrong client secret would cancel everybody's waiting submits |
| The status decides, and a short list of errors stays temporary | Chosen. The standard fixes the names of those errors |

## The cost

A provider that answers a fault of its own with 400 and an unknown name makes people sign in again. While the client's secret is wrong, commands still try for their usual time.
