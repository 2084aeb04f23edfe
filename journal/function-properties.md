# One analysis of what a function can do

## Problem

29 files tested volatility themselves, random generators were listed twice with different members, and three regular
expressions searched function sources for setting changes. An omission from any of these could give a wrong result.

## Decision

`analyze_function()`, `analyze_node()` and `analyze_expression()` return a `FunctionProperties`. `builtin_functions.cc` is
the table of the stable and volatile built-in functions. An unlisted stable function reads every setting, and an unlisted
volatile function or node type has every effect. The two lists of generators differed for a reason: `clock_timestamp()` and
`uuidv7()` have no effect, but their calls cannot be reordered.

| Option for the settings that a volatile user-defined function assigns | Result |
|---|---|
| Plan as if it assigned all | Not built. A filter on `now() - interval '1 day'` would send the whole table to the coordinator, and an UPDATE would lose its lock order |
| Examine no body, and rely on [the guard](setting-guard.md) | Not built. Documented statements that work would fail |
| Compile the body, and walk its statements | Not built. It needs a case for each PL/pgSQL statement, and a subtransaction for compile errors |
| Split the body with PostgreSQL's lexer | Chosen. A missed assignment is an error of the guard, not a wrong result |

The first version found only a SET at the very start of a string, so that `EXECUTE` of `set_config()` and nested `DO` blocks,
which had worked, raised 0A000. Strings are now split into words, because the lexer refuses a part of a command.

A missed read would be a wrong result, so reads are overestimated: names match in all schemas, all user-defined casts
count as called, and dynamic SQL, views, policies and other languages read every setting.

## Cost

- The change adds about 840 lines to `src/` and removes 560. The examination of bodies grew, because it now has to find every read.
- 36 reports and 6 other statements of the main job have the same `EXPLAIN (VERBOSE)` as with 0.2.1, apart from one OID.
  They took a median of 681 µs each, against 643 µs, on a busy machine and with other changes included.
- Planning a call of a volatile function with 1,000 statements takes 2.8 to 5.0 ms, against 1.1 ms. With 3 statements it takes 0.2 to 0.4 ms in both.

## Not moved

`catalog_dependence.cc` keeps its lists of the functions that read a standby's catalog, and `function_shippability.cc` those
of types and locales.
