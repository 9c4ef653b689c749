# The disaster procedure charged a cancelled subscription

- **Script.** `user__disaster_procedure_charges_a_cancelled_subscription`
- **Found by** the tester who played a user (a model).
- **How it showed.** Up to 199 of 200 subscriptions were charged, although their cancellations had been acknowledged and were repeated.
- **Cause.** The manual confirmed the restore and resumed the providers before producers repeated their lost appends, so overdue timers ran first.
- **Fix.** The procedure holds new appends, repeats the lost ones, confirms, and resumes the providers once the workers have caught up. `surety demo` follows it, and the fault tests repeat their appends before they confirm.
- **Test.** The script reads the order of the steps from the manual.
- **Cost.** Effects resume only after the producers have repeated their appends.
