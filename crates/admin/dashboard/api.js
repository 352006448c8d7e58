// The operator's API. The token lives in this tab's session and nowhere else.

export const session = {
  get token() {
    return sessionStorage.getItem("token");
  },
  set token(token) {
    if (token) sessionStorage.setItem("token", token);
    else sessionStorage.removeItem("token");
  },
};

const TIMEOUT_MILLISECONDS = 30_000;

/** A GET, or a POST if there is a body. A failure throws an error with the API's `kind`. */
export async function call(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${session.token}`, "content-type": "application/json" },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS),
  });
  if (response.ok) return response.json();
  const { error, kind } = await response.json().catch(() => ({ error: response.statusText }));
  throw Object.assign(new Error(error), { kind });
}
