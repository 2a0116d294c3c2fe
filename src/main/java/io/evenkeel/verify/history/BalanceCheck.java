package io.evenkeel.verify.history;

import io.evenkeel.verify.history.Event.Health;

/**
 * Judges each look at a healthy cluster, and how long an excess lasts. Give it the looks in order.
 */
final class BalanceCheck {
  private static final long LONGEST_SPELL_MICROS = 15_000_000;

  /** A copy that was made while a server was away has nothing on that server when it returns. */
  private static final long COPY_AFTER_RETURN_MICROS = 3_000_000;

  private final Spell spell = new Spell();
  private final Findings findings;
  private boolean wasHealthy = true;
  private long copiesDueAt = Long.MIN_VALUE;

  BalanceCheck(Findings findings) {
    this.findings = findings;
  }

  void check(Health look) {
    long micros = spell.extend(look);
    if (look.healthy() && !wasHealthy) {
      copiesDueAt = look.time() + COPY_AFTER_RETURN_MICROS;
    }
    wasHealthy = look.healthy();
    if (look.healthy()) {
      double worst = look.time() < copiesDueAt ? look.worstButCopies() : look.worst();
      findings.check(Promise.BALANCED, worst <= Health.PROMISED_RATIO, look.time(), look::toString);
      findings.check(Promise.LEVELLED, micros <= LONGEST_SPELL_MICROS, look.time(), look::toString);
    }
  }

  /** A run of looks that are all healthy and above the promised ratio. */
  static final class Spell {
    private long start = -1;

    /** Returns how long it has lasted, or -1 if this look is no part of one. */
    long extend(Health look) {
      if (!look.healthy() || look.worst() <= Health.PROMISED_RATIO) {
        start = -1;
        return -1;
      }
      start = start < 0 ? look.time() : start;
      return look.time() - start;
    }
  }
}
