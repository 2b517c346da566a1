# Firth fits by brglm2, from and to files of raw doubles: see reference.py.
suppressMessages(library(brglm2))
paths <- commandArgs(trailingOnly = TRUE)
given <- file(paths[1], "rb")
take <- function(count) readBin(given, "double", count)

sizes <- take(3)
start <- take(sizes[2] + 1)
y <- take(sizes[1])
offset <- take(sizes[1])
x <- matrix(take(sizes[1] * sizes[2]), nrow = sizes[1])

damped_fit <- function(design, from, damping, rounds, epsilon) {
  control <- list(type = "MPL_Jeffreys", a = 0.5, epsilon = epsilon, maxit = rounds,
                  slowit = damping, max_step_factor = 1)
  suppressWarnings(brglmFit(design, y, start = from, family = binomial(), control = control,
                            offset = offset, intercept = FALSE))
}

# Full steps from the null fit can leap over the nearest peak, so the first ones are short.
# Near the peak they can oscillate, and then need damping too. cofit and fast.py check their own
# climbs against these same steps: see journal/firth.md, "Steps of different lengths".
firth <- function(g) {
  design <- cbind(x, g)
  colnames(design) <- paste0("x", seq_len(ncol(design)))
  near <- start
  for (damping in c(0.01, 0.05, 0.25)) near <- coef(damped_fit(design, near, damping, 5, 1e-2))
  for (damping in c(0.7, 0.3, 0.1)) {
    fit <- damped_fit(design, near, damping, 300 / damping, 1e-10)
    if (fit$converged) {
      weights <- fit$fitted.values * (1 - fit$fitted.values)
      last <- ncol(design)
      return(c(coef(fit), 1 / chol(crossprod(design * sqrt(weights)))[last, last]))
    }
  }
  rep(NaN, ncol(design) + 1)
}

found <- vapply(seq_len(sizes[3]), function(i) firth(take(sizes[1])), numeric(sizes[2] + 2))
writeBin(as.vector(found), paths[2])
