# A task on the server of a manager blocked the rotation of the secret

- **Found by:** a model-run tester.
- **How it showed:** the last step of `secret rotate` was refused until a flattening had ended.
- **Cause:** the server runs such tasks through an endpoint of their own, whose links nothing reviewed.
- **Fix:** they are reviewed every second.
- **Cost and limits:** none.
- **Tests:** `test_ends_while_a_manager_rolls_a_volume_back`.
