# The layout of the modules

The root had 25 directories, `model` had 94 classes in one package, and `protocol` held the configuration and depended on `model`. Work on records, models and recovery
could not run side by side.

- The modules are grouped by layer. `protocol/` stays at the root, because the manual names its `.proto` files.
- `config` needs the roster's messages, so it cannot be below `protocol`. Moving those messages would have split the documented directory. Instead `protocol` keeps only the
  messages, and its rules became `documents` and `derivation`.
- `config` still depends on `model`: `Settings` validates a model's parameters.
- The cost: 307 declarations became public, 40 of them only for tests.
