package io.evenkeel.schema.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** Passes tokens on unchanged, and charges the {@link Budget} for each. */
final class MeteredTokens extends TokenFilter {
  /** What one token costs. */
  @FunctionalInterface
  interface Charge {
    void to(Budget budget, CharTermAttribute term);
  }

  /** Some filters hold all the tokens of a position at once. */
  private static final int MOST_AT_A_POSITION = 20_000;

  private static final int TOKEN_BYTES = 8;

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final Charge charge;
  private Budget budget = Budget.current();
  private int atPosition;

  MeteredTokens(TokenStream in, Charge charge) {
    super(in);
    this.charge = charge;
  }

  /** Charges for reading each token. Some filters take the square of its length. */
  static TokenStream read(TokenStream in) {
    return new MeteredTokens(in, MeteredTokens::chargeReading);
  }

  /** Charges for the tokens of a part that can make many of one. */
  static TokenStream multiplied(TokenStream in) {
    return new MeteredTokens(
        in,
        (budget, term) -> {
          chargeReading(budget, term);
          budget.make(TOKEN_BYTES);
        });
  }

  private static void chargeReading(Budget budget, CharTermAttribute term) {
    long length = term.length();
    budget.step(1 + length + length * length / 1024);
  }

  @Override
  public void reset() throws IOException {
    budget = Budget.current();
    atPosition = 0;
    super.reset();
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    atPosition = increment.getPositionIncrement() == 0 ? atPosition + 1 : 1;
    if (atPosition > MOST_AT_A_POSITION) {
      throw new Budget.Exceeded(
          "analysis is limited to " + MOST_AT_A_POSITION + " tokens at one position");
    }
    charge.to(budget, term);
    return true;
  }
}
