# A patient's change of tied weights counted twice

**Found by** a model tester, whose trainer yielded the difference of two `state_dict()`s.

**Symptom.** A change of 0.1 moved the tied tensor by 0.2. Clipping followed the addition, so privacy was unaffected.

**Cause.** `run_patient_trainer` added tied names' terms as partial gradients, although it asks for a change of the weights.

**Fix.** Equal terms count once. Different ones are still added: raising an error, as `run_trainer` does, would let one patient fail the trainer.

**Cost.** Partial gradients that are exactly equal also count once. A trainer that can produce them must yield their sum under one name.

**Test.** `test_counts_a_patients_change_of_tied_tensors_once`.
