# What a model file is

`predict --model` scored readmission weights under a mortality configuration, and `publish` accepted the unnoised output of `finetune`.
Both files were a bare vector.

| Where to put the description | Outcome |
| --- | --- |
| In the version's record | It does not travel with the file. Not built. |
| Added by `model get` | The file would lose its version's hash, and HTTP downloads would have none. Not built. |
| In the optimizer state, copied forward | An upgraded federation would never get one. Not built. |
| In the weights, as a function of the roster | Chosen. The audit accepts that description or none, so format-1 versions verify unchanged. |

A model with other tensors gets none: Nareva knows neither its label nor its columns, and `finetune` cannot write one.

## Format-1 files

The `finetune` of 0.1.0 wrote the same header as a version's, so no inspection can tell them apart.

| Option | Outcome |
| --- | --- |
| Accept them with a warning | Leaves both faults in place for every existing file. |
| Recognize a fine-tuned file by the weights that it shares with a version | Needs every version's weights, and misses one that was tuned from another federation's. |
| Accept a saved version by its hash, and need `model declare` for the rest | Chosen. An offline scoring job stops once after the upgrade, with a message that names the command. |

A program that loads and saves the tensors drops the description, so its output is refused too. A false `--public` cannot be detected.
