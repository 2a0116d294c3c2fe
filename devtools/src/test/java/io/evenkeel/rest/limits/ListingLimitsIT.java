package io.evenkeel.rest.limits;

import io.evenkeel.tools.client.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ListingLimitsIT extends AtTheLimits {
  private static final Map<String, HardListings.Case> LISTINGS = HardListings.all();
  static final Set<String> LISTING_KINDS = LISTINGS.keySet();

  @ParameterizedTest
  @FieldSource("LISTING_KINDS")
  void aListingIsIndexedOrRefused(String kind) {
    HardListings.Case hard = LISTINGS.get(kind);
    String index = kind.replace(' ', '-');
    client.send(Request.put("/" + index, json(hard.definition()))).orThrow();
    try {
      for (String value : hard.values()) {
        tryAloneAndAtOnce(Request.post("/" + index + "/_doc", json("{'f':" + value + "}")));
      }
      untilServed(Request.post("/" + index + "/_refresh"));
      tryAloneAndAtOnce(search(index, "'size':1,'fields':['*']"));
    } finally {
      client.send(Request.delete("/" + index));
    }
  }

  @AfterAll
  static void largeSearchesStillHaveRoom() {
    List.of("aggregation date_range", "aggregation range", "query terms", "large examples")
        .forEach(AtTheLimits::trySearch);
  }
}
