package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
  @Test
  void aFileOfAnotherFormatIsRefused(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("users.json"), "{\"format\": 99, \"users\": []}");

    assertThatThrownBy(() -> Credentials.read(file)).hasMessageContaining("of format 1");
  }

  @Test
  void aUserWithTwoScopesIsShutOutAndNoOtherIs(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("users");
    Credentials.create(file);
    Credentials.read(file)
        .with(login("acme", "{'match_all': {}}", "bid"))
        .with(login("acme", "{'match_all': {}}", "bid", "notes"))
        .with(login("birch", "{'match_all': {}}", "bid"))
        .with(login("birch", "{'match_all': {}}", "bid"))
        .write(file);

    assertThat(Credentials.read(file).problems())
        .singleElement(STRING)
        .contains("acme is shut out", "different roles or scopes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'bool': {'filter': null}}",
        "{'function_score': {'query': null}}",
        "{'wrapper': {'query': 'eyJib29sIjp7Im11c3QiOm51bGx9fQ=='}}",
        "{'more_like_this': {'like': 'nurse', 'fields': ['title']}}",
        "{'terms': {'employer': {'index': 'firms', 'id': '1', 'path': 'name'}}}",
        "{'script': {'script': 'doc.bid.value > 0'}}",
        "{'nonsense': {}}"
      })
  void aFilterThatADeleteByQueryWouldRefuseShutsItsUserOut(String filter, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("users");
    Credentials.create(file);
    Credentials.Login acme = login("acme", filter);
    Credentials.read(file).with(acme).write(file);
    Credentials users = Credentials.read(file);
    String proof = Base64.getEncoder().encodeToString(("acme:" + acme.password()).getBytes(UTF_8));
    var headers = new DefaultHttpHeaders().set("Authorization", "Basic " + proof);

    assertThat(users.problems()).singleElement(STRING).contains("its filter is refused");
    assertThatThrownBy(() -> new Gate(() -> users, "client").admit(headers))
        .hasMessageContaining("is shut out");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'range': {'expires': {'gte': 'now', 'lt': null, 'format': 'yyyy', 'time_zone': '+01:00'}}}",
        "{'range': {'pay': {'gte': 1, 'relation': 'within'}}}",
        "{'nested': {'path': 'shifts', 'query': {'term': {'shifts.day': 'mon'}}}}",
        "{'geo_distance': {'distance': '5km', 'place': [2, 1]}}",
        "{'geo_bounding_box': {'place': {'top_left': [1, 2], 'bottom_right': [2, 1]}}}",
        "{'match': {'title': {'query': 'nurse', 'analyzer': 'the_indexs_own', 'fuzziness': 1}}}",
        "{'query_string': {'query': 'employer:acme AND nurs* AND bid:[1 TO 5]'}}",
        "{'simple_query_string': {'query': 'acme'}}",
        "{'multi_match': {'query': 'acme', 'fields': ['a*', 'b']}}",
        "{'knn': {'near': {'vector': [1, 2], 'max_distance': 2}}}",
        "{'rank_feature': {'field': 'bid', 'log': {'scaling_factor': 2}}}",
        "{'terms_set': {'skills': {'terms': ['a'], 'minimum_should_match_field': 'n'}}}",
        "{'function_score': {'random_score': {'seed': 1, 'field': 'bid'}, 'min_score': 0.5}}",
        "{'multi_match': {'query': 'a b', 'type': 'phrase_prefix', 'analyzer': 'the_indexs_own'}}",
        "{'match_phrase_prefix': {'title': 'night nur'}}",
        "{'geo_polygon': {'place': {'points': [[0, 0], [1, 1], [1, 0]]}}}",
        "{'function_score': {'gauss': {'posted': {'origin': 'now', 'scale': '1d'}}}}",
        "{'bool': {'filter': [{'prefix': {'_id': 'acme-'}}, {'exists': {'field': 'a'}}]}}"
      })
  void aFilterThatSomeMappingFitsIsTaken(String filter) {
    assertThat(login("acme", filter).scope().problem()).isNull();
  }

  private static Credentials.Login login(String user, String filter, String... hidden) {
    JsonNode query = Json.parseObject(filter.replace('\'', '"').getBytes(UTF_8));
    return Credentials.Login.random(
        user, Role.WRITE, new Scope(user, List.of("jobs"), query, List.of(hidden), false));
  }
}
