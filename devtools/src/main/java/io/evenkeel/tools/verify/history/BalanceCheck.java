package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Health;

/**
 * Judges each look at a healthy cluster, and how long an excess lasts. Give it the looks in order.
 *
 * <p>Every healthy look above the limit is a violation. Those of the excess that a server found on
 * its return are counted apart, since no listing could go to it while it was away. They are the
 * unbroken row from that return, while the cluster says that it is filling, and for no longer than
 * moves need. It may grow only while writes from before the return can still be landing.
 */
final class BalanceCheck {
  private static final long LONGEST_SPELL_MICROS = 15_000_000;
  private static final long LONGEST_RETURN_MICROS = 3_000_000;
  private static final long LANDING_MICROS = 1_000_000;
  private static final long NOT_YET = -1;

  private final Spell spell = new Spell();
  private final Findings findings;
  private boolean wasFilling;
  private boolean returning;
  private long excessSince = NOT_YET;
  private double found;

  BalanceCheck(Findings findings) {
    this.findings = findings;
  }

  void check(Health look) {
    long micros = spell.extend(look);
    // A server can leave its groups and be back between two looks.
    if (!look.healthy() || (look.filling() && !wasFilling)) {
      returning = true;
      excessSince = NOT_YET;
    }
    wasFilling = look.filling();
    if (look.healthy()) {
      boolean within = look.worst() <= Health.PROMISED_RATIO;
      if (!within && excessSince == NOT_YET) {
        excessSince = look.time();
        found = 0;
      }
      long lasted = look.time() - excessSince;
      if (lasted <= LANDING_MICROS) {
        found = Math.max(found, look.worst());
      }
      returning &=
          look.filling() && (within || (lasted <= LONGEST_RETURN_MICROS && look.worst() <= found));
      Promise promise = returning ? Promise.RETURNED : Promise.BALANCED;
      findings.check(promise, within, look.time(), look::toString);
      findings.check(Promise.LEVELLED, micros <= LONGEST_SPELL_MICROS, look.time(), look::toString);
      // A report that lacks a server does not show the words level.
      returning &= !within || look.partial();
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
