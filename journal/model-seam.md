# The seam of the model

## The problem

Cox regression passed for a logistic model. Its rounds travelled as `Work::Evaluate`, with a series radius of infinity as the sign of a light round. The projection asked three fields which model it served,
and 31 tests of `Family` by `==` would have treated a new family as "not linear" or "not logistic" without a word from the compiler.

## What was chosen

- `Family` stays, with two variants, since requests, columns and null fits store it. It now means the kind of trait, and is asked through `is_binary` and `is_quantitative`, which match exhaustively.
- `ModelKind` names the regression, and is derived from the request. `ModelFit` is its null fit, so planning no longer names Cox regression.
- Each model's fit of a batch is one module behind `Model`. It tells the projection its `Purpose`.
- Cox regression has its own task, `Work::EvaluateCox`. A worker refuses either kind of evaluation on the other's design.

No stored or signed byte changed. Sixteen linear, logistic, Firth and Cox scans, with and without halving and conditioning, had the same rows before and after. They also had the last release's,
except for Cox's rows with missing calls, which [the new fill](site-fill.md) changes. Such a comparison needs copies of one stopped consortium, because the dithers follow from the sites' secrets.

## Not done

A model like Cox's still edits 23 files, which [CONTRIBUTING.md](../CONTRIBUTING.md#adding-a-model) lists, and the aim was ten. That count comes from reading the code, and no new model has tried it. These steps would lower it:

| step | files saved |
|---|---|
| one task and one part of the design, whose contents only the model's own modules read | about seven |
| a plan that holds the model's null fit as bytes, which needs a new field | three |
| a list of the model's further columns in place of `time` and `entry` | three |
| the effect's name as a property of `ModelKind` | two |

`protocol` still imports `regression`, for the null model, the separations, the heterogeneity test, the p-values and the budget of iterations. Those would have to move to a crate below both.
