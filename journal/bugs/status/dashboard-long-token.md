# A very long token removes the sign-in form

- **Found by:** an independent tester.
- **How it showed:** after 40,000 characters were pasted, the form was gone, also after a reload.
- **Cause:** the request exceeded the header limit, so it got no 401 and the token stayed stored.
- **Fix:** the page refuses a token of over 1,024 characters.
- **Tests:** `test_sign_in_refuses_a_token_above_the_header_limit`.
