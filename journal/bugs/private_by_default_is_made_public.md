# An organisation's private default was overruled

**How it showed.** A creation with no `private` made a public repository in an organisation whose default on the legacy
hub is private. `resourceGroupId` was dropped.

**Found by.** The review of 89b5310.

**Cause.** The gateway took a missing field for false, and forwarded that.

**Fix.** The field is forwarded only if it was given. After `migrate start` the hub cannot be asked for the default, so
a repository of one of its organisations is private unless the request says otherwise. `resourceGroupId` is refused.

**Test.** `an_organisations_private_default_is_not_overruled` and `an_option_that_cannot_be_honoured_is_refused`.

**Cost.** After the start, a member of such an organisation must say `private=False` to make a public repository, even
if its default was public.
