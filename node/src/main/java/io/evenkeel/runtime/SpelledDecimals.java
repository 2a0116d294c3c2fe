package io.evenkeel.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/** Gives decimals that print as they were written, which is the term of a keyword that gets one. */
public final class SpelledDecimals extends JsonParserDelegate {
  private static final class Spelled extends BigDecimal {
    private static final long serialVersionUID = 1;

    private final String text;

    Spelled(BigDecimal value, String text) {
      super(value.unscaledValue(), value.scale());
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  public SpelledDecimals(JsonParser parser) {
    super(parser);
  }

  /** The value, which prints as that text. */
  public static BigDecimal spelled(BigDecimal value, String text) {
    return new Spelled(value, text);
  }

  @Override
  public BigDecimal getDecimalValue() throws IOException {
    return new Spelled(super.getDecimalValue(), getText());
  }
}
