package io.evenkeel.verify.history;

import io.evenkeel.verify.history.Event.Health;

/**
 * Judges each look at a healthy cluster, and how long an excess lasts. Give it the looks in order.
 *
 * <p>Every healthy look above the limit is a violation. Those of an excess that a server found on
 * its return are counted apart, since no listing could go to it while it was away. That ends when
 * the cluster stops saying that it is filling, or with a whole look within the limit once all that
 * was written meanwhile is due to show.
 */
final class BalanceCheck {
  private static final long LONGEST_SPELL_MICROS = 15_000_000;

  /** A write that was taken just before a return has this long to show. */
  private static final long WRITES_SHOW_MICROS = 2_000_000;

  private final Spell spell = new Spell();
  private final Findings findings;
  private boolean wasFilling;
  private boolean returning;
  private boolean wasHealthy = true;
  private long returnedAt;

  BalanceCheck(Findings findings) {
    this.findings = findings;
  }

  void check(Health look) {
    long micros = spell.extend(look);
    // A server can leave its groups and be back between two looks.
    returning = !look.healthy() || (look.filling() && (returning || !wasFilling));
    if (!wasHealthy || !wasFilling) {
      returnedAt = look.time();
    }
    wasHealthy = look.healthy();
    wasFilling = look.filling();
    if (look.healthy()) {
      boolean within = look.worst() <= Health.PROMISED_RATIO;
      Promise promise = returning ? Promise.RETURNED : Promise.BALANCED;
      findings.check(promise, within, look.time(), look::toString);
      findings.check(Promise.LEVELLED, micros <= LONGEST_SPELL_MICROS, look.time(), look::toString);
      returning &= !within || look.partial() || look.time() - returnedAt < WRITES_SHOW_MICROS;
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
