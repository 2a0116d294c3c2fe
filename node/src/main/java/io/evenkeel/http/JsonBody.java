package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;

/** JSON that is written straight into the response buffer. Raw values may be spliced in. */
@FunctionalInterface
public interface JsonBody {
  void writeTo(JsonGenerator json) throws IOException;
}
