# Tensors that noise must not reach

Fine-tuning the head of a network with batch norm made `running_var` negative in version 1. Every prediction was NaN, and the whole budget was spent.

| Option | Outcome |
| --- | --- |
| Sites omit frozen values, or send them without noise | Not built. The dimension is part of the roster, and the noise also hides the mask's key. |
| A list in the roster | Not built. `model publish` could not change it without the root key. |
| A list in the model's metadata, which the server step copies forward | Chosen. The weights' hash signs it, and the audit repeats the same step. Earlier releases dropped that key, so their versions verify unchanged. |
| Freeze running statistics by name in the server step | Not built. It would change the hash of an existing initial model, and the audit of its versions. `init` and `publish` refuse such a file instead. |

Skipping the addition was not enough for equal bits: a soft threshold of 0 turns -0.0 into 0.0. A site also zeroes its update of a frozen tensor,
since a batch norm in training mode would otherwise use up the clip norm.

`state_dict()` detaches every tensor, so it does not show what is trained. Finding the parameters through the garbage collector would work only while the
module is alive. So `save_weights` takes the module, and for a `state_dict()` it freezes only the running statistics and warns. Both were run with
PyTorch once; the tests use a stand-in.
