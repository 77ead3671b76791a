# Limits of the design

Earlier reviews found these limits. Each needs a new mechanism or proof, so none was fixed. The promises, the threat model and the guides were read for claims beyond them.

| Limit | What a fix needs | Stated in |
| --- | --- | --- |
| A dishonest regional replica can shift its sum. | A binding commitment in place of the linear fingerprint | The threat model |
| A dishonest national leader can get two versions signed with one number. | Byzantine quorums | The threat model |
| Two lying key holders and a stopped one suspend honest sites. | Verifiable shares | The threat model |
| A fine-tuned file with changed metadata can be published. | None exists: weights do not show how they were trained. | Added to the threat model and the model reference |
| Risks are uncalibrated. | Each hospital's own labelled records | The data scientist's guide |
| The proof assumes lists that are independent of the payloads. | A new reduction | The threat model |
