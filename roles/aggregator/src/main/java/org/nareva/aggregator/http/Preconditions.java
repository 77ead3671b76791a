package org.nareva.aggregator.http;

import java.util.List;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** The entity-tag conditions of RFC 9110, section 13. Jetty's mishandle "*" and weak tags. */
final class Preconditions {
  private static final Pattern LIST_ELEMENT = Pattern.compile("\\*|(W/)?\"[^\"]*\"");

  private Preconditions() {}

  /**
   * Answers a GET or HEAD with 412 or 304 if one of its conditions is false, and returns whether it
   * did.
   *
   * @param entityTag the content's strong tag, with its quotes
   */
  static boolean sendIfUnmet(
      Request request, Response response, Callback callback, String entityTag, long size) {
    HttpFields headers = request.getHeaders();
    if (headers.contains(HttpHeader.IF_MATCH)
        && !containsAny(headers, HttpHeader.IF_MATCH, List.of("*", entityTag))) {
      Response.writeError(request, response, callback, HttpStatus.PRECONDITION_FAILED_412);
      return true;
    }
    if (containsAny(headers, HttpHeader.IF_NONE_MATCH, List.of("*", entityTag, "W/" + entityTag))) {
      response.setStatus(HttpStatus.NOT_MODIFIED_304);
      response.getHeaders().put(HttpHeader.ETAG, entityTag).put(HttpHeader.CONTENT_LENGTH, size);
      callback.succeeded();
      return true;
    }
    return false;
  }

  private static boolean containsAny(HttpFields headers, HttpHeader name, List<String> tags) {
    return headers.getValuesList(name).stream()
        .flatMap(value -> LIST_ELEMENT.matcher(value).results())
        .anyMatch(element -> tags.contains(element.group()));
  }
}
