# Low-precision trainers and tied weights

A trainer that returned its input in BF16 moved the model by the whole clip norm, since its rounding error is the same at every site.

| Option | Verdict |
| --- | --- |
| Refuse BF16 and F16 files | Breaks the documented contract. |
| Round the model to the output's declared type | Misses a trainer that widens to F32 before it saves, as the Python package does. |
| Infer each tensor's rounding from its values | Chosen. |

Tied PyTorch weights were stored under each name, so each copy took its own noise and its own part of the clip norm. Dropping a name, as
`safetensors.torch.save_model` does, makes `load_state_dict` fail. So the file records the ties in its metadata, and every version keeps them.

With 8 sandboxed sites, PyTorch 2.13, a tied embedding of 1,600 values and a trainer that only casts it to BF16, one round at epsilon 1e6 moved the model
by 0.0014 against a clip norm of 0.05. The version held one tensor under both names.
